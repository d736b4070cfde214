package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	// commandTimeout is how long an operator waits for a command, before running it again.
	commandTimeout = 30 * time.Second
	// partly is the exit status of a command that has done what it could, and left some keys out.
	partly = 3
)

// A shapeshift is the path of the binary whose commands an operator runs.
type shapeshift string

// run runs a command against a node, and returns what it printed. If the context ends first it is sent a signal.
func (s shapeshift) run(ctx context.Context, signal os.Signal, via Admin, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var output, complaint bytes.Buffer
	command := exec.CommandContext(ctx, string(s), append(args, "--admin", string(via))...)
	command.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SHAPESHIFT_") })
	command.Stdout, command.Stderr = &output, &complaint
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(signal) }, lookTimeout
	if err := command.Run(); err != nil {
		return output.String(), fmt.Errorf("%s: %w: %s", args[0], err, bytes.TrimSpace(complaint.Bytes()))
	}
	return output.String(), nil
}

func isPartly(err error) bool {
	var exit *exec.ExitError
	return errors.As(err, &exit) && exit.ExitCode() == partly
}
