package admission

// A Verdict is what a rule has decided about a request.
type Verdict uint8

// The verdicts.
const (
	Admit  Verdict = iota // go on
	Hold                  // keep the request, and ask again later
	Refuse                // answer that it was not applied; the refusal has been counted
)

func (v Verdict) String() string { return [...]string{"admit", "hold", "refuse"}[v] }

// A Reason is what was short when a request was refused. Each has its own remedy.
type Reason uint8

// The reasons.
const (
	Overload   Reason = iota // the nodes' time
	Memory                   // for clients' requests and answers
	Link                     // bandwidth between sites
	Backlog                  // one group's log, or one node's disk or share of the revisions
	Contention               // the locks on some keys
	DiskFull
	Batch // the room that other requests leave for batch work
	Quota // a user's rate

	// Reasons is how many there are.
	Reasons
)

var reasonNames = [Reasons]string{
	Overload: "overload", Memory: "memory", Link: "link", Backlog: "backlog", Contention: "contention", DiskFull: "disk_full",
	Batch: "batch", Quota: "quota",
}

// String returns the reason as it appears in logs and metrics.
func (r Reason) String() string { return reasonNames[r] }

// Counts is a number of refusals for each reason.
type Counts [Reasons]int
