package keys

// These are records of the system group. Every change of the users and roles rewrites Rules. One that takes no right away
// rewrites Grant too.
var (
	Rules = System.Start + "auth/"
	Grant = System.Start + "auth-grant"
)
