package rightlink

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// That of the sidecar's protocol, which crates/sidecar describes.
const version = 1

// A sidecar is given a timeout to answer a ping, and at least so long, since a large call can occupy it for seconds.
const pingInterval, leastPatience = time.Second, 10 * time.Second

// The kinds of a reply.
const (
	kindAnswer = iota
	kindPage
	kindError
)

// A sidecar is one run of `rightlink sidecar`, and the calls that wait for it.
type sidecar struct {
	process *exec.Cmd
	// It has a token while the outbox has messages.
	filled chan struct{}
	// It is closed once the process has ended.
	ended chan struct{}

	mutex  sync.Mutex
	outbox []byte
	lastID uint64
	// It is nil once the process has ended.
	waiting map[uint64]chan reply
}

type reply struct {
	kind uint64
	fields
}

// A call has been sent to a sidecar. At most one reply to it is ever on its way.
type call struct {
	sidecar *sidecar
	id      uint64
	replies chan reply
	writes  bool
}

func startSidecar(ctx context.Context, address string, options Options, replacesOne bool) (*sidecar, error) {
	s := &sidecar{
		process: exec.Command(options.Program, "sidecar"),
		filled:  make(chan struct{}, 1),
		ended:   make(chan struct{}),
		waiting: map[uint64]chan reply{},
	}
	// The program would take these for its own settings.
	s.process.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "RIGHTLINK_") })
	s.process.Stderr = os.Stderr
	if err := s.start(); err != nil {
		const advice = "Install it on the PATH, or give its path in Options.Program"
		return nil, &RefusedError{Message: fmt.Sprintf("cannot start the rightlink program: %v. %s", err, advice), cause: err}
	}
	opening := newMessage("open").number(version).text(address).duration(options.Timeout).optionalText(options.TLS)
	call, err := s.begin(opening.flag(replacesOne), false)
	if err == nil {
		_, err = call.await(ctx)
	}
	if err != nil {
		s.stop()
		return nil, err
	}
	go s.watch(max(options.Timeout, leastPatience))
	return s, nil
}

// watch stops a sidecar that no longer answers, since it is the one that keeps the calls' timeouts.
func (s *sidecar) watch(patience time.Duration) {
	for {
		select {
		case <-s.ended:
			return
		case <-time.After(pingInterval):
		}
		ping, err := s.begin(newMessage("ping"), false)
		if err != nil {
			return
		}
		select {
		case <-ping.replies:
		case <-time.After(patience):
			s.stop()
		}
	}
}

func (s *sidecar) start() error {
	input, err := s.process.StdinPipe()
	if err != nil {
		return err
	}
	output, err := s.process.StdoutPipe()
	if err != nil {
		return err
	}
	if err := s.process.Start(); err != nil {
		return err
	}
	go s.sendRequests(input)
	go s.takeReplies(output)
	return nil
}

// sendRequests writes all that has gathered since its last write.
func (s *sidecar) sendRequests(input io.WriteCloser) {
	var spare []byte
	for {
		select {
		case <-s.ended:
			return
		case <-s.filled:
		}
		s.mutex.Lock()
		requests := s.outbox
		s.outbox = spare
		s.mutex.Unlock()
		if _, err := input.Write(requests); err != nil {
			return
		}
		if spare = requests[:0]; cap(spare) > 1<<20 {
			spare = nil
		}
	}
}

func (s *sidecar) takeReplies(output io.Reader) {
	frames, length := bufio.NewReaderSize(output, 64<<10), make([]byte, lengthBytes)
	for {
		if _, err := io.ReadFull(frames, length); err != nil {
			break
		}
		size := binary.LittleEndian.Uint32(length)
		if size < 2*numberBytes || size > maxFrameBytes+2*numberBytes {
			break
		}
		frame := make(fields, size)
		if _, err := io.ReadFull(frames, frame); err != nil {
			break
		}
		id, kind := frame.number(), frame.number()
		s.mutex.Lock()
		replies := s.waiting[id]
		if kind != kindPage {
			delete(s.waiting, id)
		}
		s.mutex.Unlock()
		if replies != nil {
			replies <- reply{kind, frame}
		}
	}
	_ = s.process.Process.Kill()
	_ = s.process.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.ended)
	for _, replies := range s.waiting {
		close(replies)
	}
	s.waiting = nil
}

func (s *sidecar) hasEnded() bool {
	select {
	case <-s.ended:
		return true
	default:
		return false
	}
}

func (s *sidecar) stop() {
	_ = s.process.Process.Kill()
	<-s.ended
}

func (s *sidecar) begin(request *message, writes bool) (call, error) {
	if len(request.frame) > maxFrameBytes {
		return call{}, invalid("the call has over 1 GiB, so give less at once")
	}
	replies := make(chan reply, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiting == nil {
		return call{}, s.loss(false)
	}
	s.lastID++
	s.waiting[s.lastID] = replies
	s.post(s.lastID, request)
	return call{s, s.lastID, replies, writes}, nil
}

// post needs the mutex to be held.
func (s *sidecar) post(id uint64, request *message) {
	if len(s.outbox) == 0 {
		select {
		case s.filled <- struct{}{}:
		default:
		}
	}
	s.outbox = append(s.outbox, request.finish(id)...)
}

func (s *sidecar) loss(writes bool) error {
	return lost(writes, fmt.Sprintf("the client was closed, or `%s` has ended (%v)", s.process, s.process.ProcessState), nil)
}

func (c call) await(ctx context.Context) (reply, error) {
	select {
	case reply, isAnswered := <-c.replies:
		if !isAnswered {
			return reply, c.sidecar.loss(c.writes)
		}
		if reply.kind == kindError {
			return reply, reply.error()
		}
		return reply, nil
	case <-ctx.Done():
		c.cancel()
		return reply{}, givenUp(c.writes, ctx.Err())
	}
}

func (c call) askForNextPage() {
	c.sidecar.mutex.Lock()
	defer c.sidecar.mutex.Unlock()
	c.sidecar.post(c.id, newMessage("next"))
}

// cancel gives the call up, unless it has ended.
func (c call) cancel() {
	c.sidecar.mutex.Lock()
	defer c.sidecar.mutex.Unlock()
	if c.sidecar.waiting[c.id] != nil {
		delete(c.sidecar.waiting, c.id)
		c.sidecar.post(c.id, newMessage("cancel"))
	}
}
