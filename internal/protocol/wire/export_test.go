package wire

// The unions, for tests that visit every type.
var Messages, Bodies = messages, bodies
