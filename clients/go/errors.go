package rightlink

import (
	"errors"
	"fmt"
)

// ErrNotFound says that a key has no record.
var ErrNotFound = errors.New("rightlink: the key has no record")

// These are the reasons for a refusal that trying again cannot help. Test for one with [errors.Is].
var (
	// ErrInvalid says that the request is at fault. The next five are kinds of it.
	ErrInvalid = errors.New("the request is at fault")
	// ErrExpired says that the time in a put's key is older than the retention.
	ErrExpired = fmt.Errorf("%w: the key has expired", ErrInvalid)
	// ErrStaleCursor says that a feed's cursor is of another cluster, or from before a loss. Discard the copy and begin again.
	ErrStaleCursor = fmt.Errorf("%w: the cursor is stale", ErrInvalid)
	// ErrNoSuchTable says that there is no table of that name, or that it has been dropped.
	ErrNoSuchTable = fmt.Errorf("%w: there is no such table", ErrInvalid)
	// ErrSnapshotTooOld says that the snapshot has run out or been released, or that its history was dropped.
	ErrSnapshotTooOld = fmt.Errorf("%w: the snapshot is too old", ErrInvalid)
	// ErrSnapshotGap says that the keys were down when the snapshot was opened, or lie outside its range.
	ErrSnapshotGap = fmt.Errorf("%w: the snapshot lacks the keys", ErrInvalid)
	// ErrDenied says that the client's certificate does not allow the call.
	ErrDenied = errors.New("the certificate does not allow it")
	// ErrConditionFailed says that a key did not meet its [Condition].
	ErrConditionFailed = errors.New("a condition has failed")
	// ErrRolledBack says that the key's group lacks changes that it had confirmed to this client.
	ErrRolledBack = errors.New("the group has been rolled back")
)

var reasons = map[string]error{
	"Invalid": ErrInvalid, "Expired": ErrExpired, "StaleCursor": ErrStaleCursor, "NoSuchTable": ErrNoSuchTable,
	"SnapshotTooOld": ErrSnapshotTooOld, "SnapshotGap": ErrSnapshotGap, "Denied": ErrDenied,
	"ConditionFailed": ErrConditionFailed, "RolledBack": ErrRolledBack, "Refused": nil,
}

// A RefusedError says that nothing was changed, and that nothing will be.
type RefusedError struct {
	// Reason is [ErrInvalid] or one of those beside it. If it is nil, the call may succeed later.
	Reason  error
	Message string
	// Key is the one whose condition failed, or whose write is among those of an [IncompleteError].
	Key   Key
	cause error
}

func (e *RefusedError) Error() string { return "rightlink: " + e.Message }

// Is reports whether the target is the error's reason.
func (e *RefusedError) Is(target error) bool { return errors.Is(e.Reason, target) }

// Unwrap returns the context's error, if that has ended the call.
func (e *RefusedError) Unwrap() error { return e.cause }

// An UnknownError says that the write may have been made, or may yet be. A read never ends so.
// The write cannot replace one that this client begins later.
type UnknownError struct {
	Message string
	cause   error
}

func (e *UnknownError) Error() string { return "rightlink: " + e.Message }

// Unwrap returns the context's error, if that has ended the call.
func (e *UnknownError) Unwrap() error { return e.cause }

// An IncompleteError says that some of many writes failed, each in its own way. The others were made.
type IncompleteError struct {
	// Failures is in the order of the keys.
	Failures []Failure
}

// A Failure is that of one write among many.
type Failure struct {
	Key Key
	// Err is a [*RefusedError] or an [*UnknownError].
	Err error
}

func (e *IncompleteError) Error() string {
	first := e.Failures[0]
	return fmt.Sprintf("%d of the writes failed, and the others were made. The first was of %s: %v", len(e.Failures), first.Key, first.Err)
}

func (f *fields) failure() Failure {
	class, message, key := f.text(), f.text(), f.key()
	// A class that this library does not know promises nothing.
	if reason, isRefusal := reasons[class]; isRefusal {
		return Failure{key, &RefusedError{Reason: reason, Message: message, Key: key}}
	}
	return Failure{key, &UnknownError{Message: message}}
}

func (f *fields) error() error {
	return f.failure().Err
}

func invalid(problem string) error {
	return &RefusedError{Reason: ErrInvalid, Message: "invalid: " + problem + ". Nothing was changed."}
}

// lost returns the error of a call whose answer will never be known.
func lost(mayHaveWritten bool, why string, cause error) error {
	if mayHaveWritten {
		return &UnknownError{Message: "outcome unknown: " + why + ". The change may have been made, or may yet be.", cause: cause}
	}
	return &RefusedError{Message: "refused: " + why + ". Nothing was changed.", cause: cause}
}

func givenUp(mayHaveWritten bool, cause error) error {
	return lost(mayHaveWritten, cause.Error(), cause)
}

func causedBy(err, cause error) error {
	switch err := err.(type) {
	case *RefusedError:
		if err.cause == nil && err.Reason == nil {
			err.cause = cause
		}
	case *UnknownError:
		if err.cause == nil {
			err.cause = cause
		}
	}
	return err
}
