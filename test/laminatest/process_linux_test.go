package laminatest

import (
	"os"
	"strings"
	"testing"
)

func TestChildGetsSIGTERMWhenTheTestBinaryIsKilled(t *testing.T) {
	const parentVariable = "LAMINA_TEST_IS_KILLED_PARENT"
	if os.Getenv(parentVariable) != "" {
		// The child kills this process, and exits by itself if it gets no signal.
		child := NewCommand(t, "sh", "-c", `trap 'echo got SIGTERM; exit' TERM; kill -KILL $PPID; for i in $(seq 900); do sleep 0.1; done`)
		child.Stdout = os.Stdout
		SetGracefulStop(child)
		t.Fatalf("the child returned %v, expected it to kill its parent", child.Run())
	}
	parent := NewCommand(t, os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), parentVariable+"=1")
	// CombinedOutput returns when the child has closed its standard output too.
	if output, err := parent.CombinedOutput(); !strings.Contains(string(output), "got SIGTERM") {
		t.Fatalf("the parent returned %v with the output %q, expected the child's report of SIGTERM", err, output)
	}
}
