package vault

import (
	"strings"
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

func TestPromptedPassphraseNeedsLengthAndRepetition(t *testing.T) {
	for answers, expected := range map[[2]string]string{
		{"correct horse", "correct horse "}: "",
		{"correct horse", "correct house"}:  "the two passphrases differ",
		{"short     ", "short     "}:        "at least 10 characters",
	} {
		promptCount := 0
		_, err := chooseNewPassphrase(Secrets{Prompt: func(string) (string, error) {
			promptCount++
			return answers[promptCount-1], nil
		}}, t.TempDir())
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("the answers %q gave the error %v, expected %q", answers, err, expected)
		}
	}
}
