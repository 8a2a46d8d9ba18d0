package rightlink

import "context"

// A Step is what an atomic write does to one key.
type Step struct {
	action    string
	key       Key
	value     []byte
	condition *Condition
}

// PutStep stores a record.
func PutStep(key Key, value []byte) Step { return Step{action: "put", key: key, value: value} }

// DeleteStep removes a record, if there is one.
func DeleteStep(key Key) Step { return Step{action: "delete", key: key} }

// CheckStep changes nothing, and only requires the condition.
func CheckStep(key Key, condition Condition) Step {
	return Step{action: "check", key: key}.If(condition)
}

// If returns the step with this condition.
func (s Step) If(condition Condition) Step {
	s.condition = &condition
	return s
}

// Atomic makes up to 1,000 steps all together, and returns the new revision of every record that was put. The table must have
// been created with --atomic, and the keys must differ, but agree up to their first slash. If a condition fails, it changes
// nothing, and fails with [ErrConditionFailed] in a [*RefusedError] that has the key.
func (c *Client) Atomic(ctx context.Context, steps ...Step) (Revision, error) {
	request := c.request("atomic")
	for _, step := range steps {
		request.text(step.action).key(step.key).bytes(step.value).condition(step.condition)
	}
	return revisionOf(c.write(ctx, request))
}
