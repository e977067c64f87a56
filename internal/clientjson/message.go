package clientjson

import (
	"fmt"

	"pinegate.example/cordon/client"
)

// IsRejected reports whether the destination has rejected message.
func IsRejected(message client.Message) bool { return message.Status == client.MessageRejected }

// ExplainRejection describes a rejected message on one line.
func ExplainRejection(message client.Message) string {
	return fmt.Sprintf("the destination rejected message %q on channel %q, and the sending contract has applied that verdict: %q", message.Name, message.Channel, message.Reason)
}
