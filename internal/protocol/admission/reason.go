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

// A Reason is why a request was refused. The package comment explains each.
type Reason uint8

// The reasons, in the order in which a request meets them.
const (
	Throttled Reason = iota
	RequestMemory
	AnswerMemory
	LoopQueue
	Late
	OpenTxns
	WideTxns
	ThinLink
	NodeQueue
	ReplicaQueue
	LaneFull
	ScanQueue
	ColdQueue
	DiskFull
	LogBacklog
	StampBacklog
	LinkBacklog
	Import
	Bulk
	LockQueue
	Costly
	Copies
	Contention

	// Reasons is how many there are.
	Reasons
)

var reasonNames = [Reasons]string{
	Throttled: "throttled", RequestMemory: "request_memory", AnswerMemory: "answer_memory", LoopQueue: "loop_queue",
	Late: "late", OpenTxns: "open_txns", WideTxns: "wide_txns", ThinLink: "thin_link", NodeQueue: "node_queue",
	ReplicaQueue: "replica_queue", LaneFull: "lane_full", ScanQueue: "scan_queue", ColdQueue: "cold_queue",
	DiskFull: "disk_full", LogBacklog: "log_backlog", LinkBacklog: "link_backlog", Import: "import", Bulk: "bulk",
	LockQueue: "lock_queue", Costly: "costly", Copies: "copies", Contention: "contention", StampBacklog: "stamp_backlog",
}

// String returns the reason as it appears in logs and metrics.
func (r Reason) String() string { return reasonNames[r] }

// Counts is a number of refusals for each reason.
type Counts [Reasons]int
