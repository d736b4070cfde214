package admin

import (
	"context"
	"fmt"
	"io"

	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A ListenRequest gives a client port to a node of a new store, whose own was one of the old store's.
type ListenRequest struct {
	Port uint16 `json:"port"`
}

// Listening says where clients are to call a node.
type Listening struct {
	Name   string `json:"name"`
	Client string `json:"client"`
}

// A PortlessNode takes no clients until it is sent a ListenRequest.
type PortlessNode struct {
	Name  string `json:"name"`
	Admin string `json:"admin"`
}

func (s *server) listen(_ context.Context, _ *loop.Loop, request ListenRequest) (Listening, error) {
	return s.Listen(request.Port)
}

// PrintListening prints a line for people.
func PrintListening(w io.Writer, l Listening) error {
	_, err := fmt.Fprintf(w, "%s takes clients at %s. Put that port in its settings too, in case its disk is replaced.\n",
		l.Name, l.Client)
	return err
}

// printNewStore says what founding a new store means, and what is left for the operator to do.
func printNewStore(w io.Writer, r Recovery) {
	switch {
	case r.NewStore && r.Applied:
		fmt.Fprintf(w, "The survivors are now a NEW STORE, cluster %s. Keep the lost nodes off until their disks are moved aside.\n\n", r.Cluster)
	case r.NewStore:
		fmt.Fprintf(w, `The system group cannot carry on, so the survivors would leave cluster %s and found a NEW STORE.
- It has a new cluster ID, and its revisions may be below some that only the lost nodes gave out.
- It takes no clients on the old ports, %v. Give each node a new one with `+"`shapeshift listen`"+`, and tell the clients.
- THE OLD STORE SERVES ITS CLIENTS AGAIN if the lost nodes wake, or are only cut off. Make sure that they are off.
- It stops any node of the old store that it reaches, for good. Writes that the old store has taken are not carried over.

`, r.Cluster, r.OldPorts)
		return
	}
	if len(r.NeedPorts) == 0 {
		return
	}
	fmt.Fprintf(w, "These nodes take no clients until each has a port other than the old store's, %v:\n", r.OldPorts)
	for _, n := range r.NeedPorts {
		fmt.Fprintf(w, "  shapeshift listen --admin %q --port PORT    # %q\n", n.Admin, n.Name)
	}
	fmt.Fprintln(w)
}
