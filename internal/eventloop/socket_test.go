package eventloop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func forEachPoller(t *testing.T, test func(t *testing.T, l *Loop)) {
	system, err := New()
	if err != nil {
		t.Fatal(err)
	}
	for name, l := range map[string]*Loop{"system": system, "portable": NewPortable()} {
		t.Run(name, func(t *testing.T) { test(t, l) })
		l.Close()
	}
}

func connectSocket(t *testing.T) (socket *Socket, peer *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	peer, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = peer.Close() })
	return NewSocket(accepted), peer
}

// serveInTask closes socket after serve, and then delivers the error of serve.
func serveInTask(l *Loop, socket *Socket, serve func(*Task) error) <-chan error {
	result := make(chan error, 1)
	l.StartTask(PriorityNormal, func(task *Task) {
		err := socket.AttachTask(task)
		if err == nil {
			err = serve(task)
		}
		_ = socket.Close()
		result <- err
	})
	return result
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func checkEcho(t *testing.T, peer *net.TCPConn) {
	for i := range byte(100) { // These exchanges make the loop busy, which changes how it sleeps.
		message := []byte{i}
		_, _ = peer.Write(message)
		if _, err := peer.Read(message); err != nil || message[0] != i {
			t.Fatalf("exchange %d returned %v, %v", i, message, err)
		}
	}
	expected := generateBytes(8 << 20)
	go func() {
		_, _ = peer.Write(expected)
		_ = peer.CloseWrite()
	}()
	if actual, err := io.ReadAll(peer); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("received %d bytes and error %v, expected the %d sent bytes", len(actual), err, len(expected))
	}
}

func TestTaskEchoesUntilTheEndOfInput(t *testing.T) {
	forEachPoller(t, func(t *testing.T, l *Loop) {
		for _, isDetached := range []bool{false, true} {
			socket, peer := connectSocket(t)
			result := serveInTask(l, socket, func(task *Task) error {
				if isDetached {
					task.Detach()
				}
				l.DeferRequestsUntil(time.Now().Add(5 * time.Millisecond))
				_, err := io.Copy(socket, socket)
				return err
			})
			checkEcho(t, peer)
			if err := <-result; err != nil {
				t.Errorf("isDetached = %t: %v", isDetached, err)
			}
		}
	})
}

func TestJobEchoesUntilTheEndOfInput(t *testing.T) {
	forEachPoller(t, func(t *testing.T, l *Loop) {
		socket, peer := connectSocket(t)
		buffer := make([]byte, 32<<10)
		job := l.NewJob(PriorityHigh, func() {
			for !socket.IsCongested() {
				byteCount, err := socket.Read(buffer)
				if err != nil {
					if !errors.Is(err, ErrWouldBlock) {
						_ = socket.Close()
					}
					return
				}
				_, _ = socket.Write(buffer[:byteCount])
			}
		})
		if err := socket.AttachJobs(job, job); err != nil {
			t.Fatal(err)
		}
		checkEcho(t, peer)
	})
}

func TestDeadlinesAndCloseEndATransfer(t *testing.T) {
	forEachPoller(t, func(t *testing.T, l *Loop) {
		interruptions := map[error]func(*Socket){
			os.ErrDeadlineExceeded: func(s *Socket) { _ = s.SetDeadline(time.Now().Add(time.Millisecond)) },
			net.ErrClosed:          (*Socket).Abort,
		}
		for expected, interrupt := range interruptions {
			for _, transfer := range []func(*Socket, []byte) (int, error){(*Socket).Read, (*Socket).Write} {
				socket, _ := connectSocket(t)
				err := <-serveInTask(l, socket, func(*Task) (err error) {
					time.AfterFunc(5*time.Millisecond, func() { interrupt(socket) })
					for buffer := make([]byte, 1<<20); err == nil; {
						_, err = transfer(socket, buffer)
					}
					return err
				})
				if !errors.Is(err, expected) {
					t.Errorf("error = %v, expected %v", err, expected)
				}
			}
		}
	})
}

func TestLoopCloseWaitsForTheOutputOfAClosedSocket(t *testing.T) {
	forEachPoller(t, func(t *testing.T, l *Loop) {
		socket, peer := connectSocket(t)
		job, expected := l.NewJob(PriorityHigh, func() {}), generateBytes(8<<20)
		if err := socket.AttachJobs(job, job); err != nil {
			t.Fatal(err)
		}
		_, _ = socket.Write(expected)
		_ = socket.Close()
		go l.Close()
		if actual, err := io.ReadAll(peer); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("received %d bytes and error %v, expected the %d written bytes", len(actual), err, len(expected))
		}
	})
}
