package monitor

import (
	"testing"
	"time"
)

func TestReportDistinguishesExpiredFromExpiring(t *testing.T) {
	for remaining, expected := range map[time.Duration]string{
		time.Second:  "expiring: its certificate is valid until 2030-01-01",
		-time.Second: "expired: its certificate expired at 2029-12-31T23:59:59Z",
	} {
		observed := buildObservation(cluster.Orderer(0), 1, 2, "")
		observed.last.CertificateExpiry = now.Add(remaining)
		problems := buildReport([]observation{observed}, now).Problems
		if len(problems) != 1 || string(problems[0].Kind)+": "+problems[0].Detail != expected {
			t.Errorf("with %s remaining, the problems are %+v, expected %q", remaining, problems, expected)
		}
	}
}
