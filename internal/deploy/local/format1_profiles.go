package local

import (
	"errors"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/submission"
)

// reissueFormat1Profiles replaces the deployment's profiles of the company name if v0.1.0 wrote them.
// Profile 0 is replaced last, so it shows whether any is left.
func (d *Deployment) reissueFormat1Profiles(name string) error {
	first, err := config.LoadClientProfile(d.GetClientProfilePath(name, 0))
	if err != nil || submission.CheckProfileFormat(first) == nil {
		return nil // The nodes need no profile, and its client reports an unreadable one.
	}
	profileCount := 1
	for !durable.IsAbsent(d.GetClientProfilePath(name, profileCount)) {
		profileCount++
	}
	return d.useCompany(name, func(directory *company.Directory) (err error) {
		for index := profileCount - 1; index >= 0 && err == nil; index-- {
			path := d.GetClientProfilePath(name, index)
			if err = directory.ReissueClient(path, "", path); errors.Is(err, company.ErrProfileEnded) {
				err = nil
			}
		}
		return err
	})
}
