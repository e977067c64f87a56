// Package admission takes clients' submissions at their origin.
//
// An Intake checks each submission, passes it through a flowcontrol.AdmissionQueue, waits for its dependencies, and
// groups it into a batch. It remembers which connections await the replies until those are sent.
package admission
