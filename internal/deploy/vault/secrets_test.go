package vault

import (
	"testing"

	"filippo.io/age"

	"pinegate.example/cordon/internal/require"
)

func TestPassphraseIgnoresNormalFormAndSurroundingSpace(t *testing.T) {
	const expected = "correct b\u00e4ttery"
	secrets := Secrets{Prompt: func(string) (string, error) { return "correct ba\u0308ttery \r\n ", nil }}
	if actual := require.Value(secrets.readPassphrase("")); actual != expected {
		t.Errorf("readPassphrase returned %+q, expected %+q", actual, expected)
	}
}

func TestIdentityIgnoresSurroundingSpace(t *testing.T) {
	identity := require.Value(age.GenerateX25519Identity())
	if _, err := parseIdentity("identity.txt", []byte("# comment\n  \n"+identity.String()+"  \r\n")); err != nil {
		t.Error(err)
	}
}
