package company

import (
	"encoding/hex"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/wire"
)

// RecordFormat1Profiles records the unscoped profiles that "dev up" of v0.1.0 wrote. A profile that is reissued under
// one of their names then lists the earlier key, and finds its outcomes.
func (d *Directory) RecordFormat1Profiles(paths []string) error {
	clients, err := d.ListClients()
	if err != nil {
		return err
	}
	clientsByKey := map[string]IssuedClient{}
	for _, client := range clients {
		clientsByKey[client.Key] = client
	}
	for _, path := range paths {
		profile, err := config.LoadClientProfile(path)
		if err != nil {
			return err
		}
		var credential wire.Credential
		if len(profile.Credentials) == 0 || credential.UnmarshalVT(profile.Credentials[0].GetCredential()) != nil {
			return fmt.Errorf("%s has no valid credential", path)
		}
		key := hex.EncodeToString(credential.PublicKey)
		if clientsByKey[key].Name != "" {
			continue
		}
		if err := d.saveClient(IssuedClient{
			Key: key, Name: credential.ClientName, AdministersContracts: credential.AdministersContracts,
			IssuedAt: time.Unix(profile.IssuedAt, 0).UTC(), ExpiresAt: time.Unix(credential.NotAfter, 0).UTC(),
			RevokedAt: clientsByKey[key].RevokedAt,
		}); err != nil {
			return err
		}
	}
	return nil
}
