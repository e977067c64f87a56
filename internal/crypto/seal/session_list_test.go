package seal

import (
	"bytes"
	"crypto/aes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/require"
)

func newTestLists(t testing.TB, sessionCount int) (client, executor SessionList) {
	for index := range sessionCount {
		_, clientSession, executorSession := newTestSessions(t, byte(index))
		client, executor = append(client, clientSession), append(executor, executorSession)
	}
	return client, executor
}

// The test repeats the labels and layouts as literals because they are a wire format.
func TestReplyMatchesStandardLibrary(t *testing.T) {
	key, client, executor := newTestSessions(t, 1)
	privateKey := require.Value(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(key.GetPrivateKey()))
	recipient := require.Value(hpke.NewRecipient(client.GetEncapsulation(), privateKey, hpke.HKDFSHA256(), hpke.AES128GCM(), testContext))
	keys := require.Value(recipient.Export("cordon v1 session keys", 64))
	secrets := require.Value(recipient.Export("cordon v2 session secrets", 64))
	position, padded := []byte{7: 5}, (&[64]byte{'a', 0x80})[:]
	mac := hmac.New(sha256.New, secrets[:32])
	mac.Write(slices.Concat(position, padded))
	nonce := mac.Sum(nil)[:12]
	expected := require.Value(newCipher(keys[32:])).Seal(slices.Clone(nonce), nonce, padded, position)
	if !bytes.Equal(SessionList{executor}.SealReply(new(ReplyBuffer), Reservation{}, 5, []byte("a")), expected) {
		t.Error("reply differs from the reference")
	}
	var seed, expectedSeed SaltSeed
	client.DeriveSaltSeed(&seed, seed)
	require.Value(aes.NewCipher(secrets[32:])).Encrypt(expectedSeed[:], expectedSeed[:])
	if seed != expectedSeed {
		t.Error("salt key differs from the reference")
	}
}

func TestDeriveSessionNeedsOnlyTheSharedPoint(t *testing.T) {
	key, client, _ := newTestSessions(t, 1)
	publicKey := require.Value(NewPublicCollectionKey(key.GetPublicKey(), key.GetMACKey()))
	encapsulation := Encapsulation(client.GetEncapsulation())
	privateKey := require.Value(ecdh.X25519().NewPrivateKey(key.GetPrivateKey()))
	sharedPoint := [32]byte(require.Value(privateKey.ECDH(require.Value(ecdh.X25519().NewPublicKey(encapsulation[:])))))
	for point, expected := range map[[32]byte]bool{sharedPoint: true, {9}: false} {
		session := require.Value(publicKey.DeriveSession(encapsulation, point, testContext))
		if _, err := session.OpenRequest(1, client.SealRequest(1, nil, nil), nil); (err == nil) != expected {
			t.Errorf("point %x: OpenRequest error is %v", point, err)
		}
	}
	if _, err := publicKey.DeriveSession(encapsulation, [32]byte{}, testContext); err == nil {
		t.Error("DeriveSession accepted the zero point")
	}
	if _, err := publicKey.OpenSession(encapsulation[:], testContext); err == nil {
		t.Error("OpenSession succeeded without the private key")
	}
	if publicKey.ComputeMAC("label", nil) != key.ComputeMAC("label", nil) {
		t.Error("the MAC differs from that of the whole key")
	}
}

func TestSessionListRoundTrip(t *testing.T) {
	client, executor := newTestLists(t, 8)
	sizeGenerator := rapid.Custom(func(t *rapid.T) int {
		return max(SessionBytes*rapid.IntRange(0, 2).Draw(t, "sessionCount")+rapid.IntRange(-100, 100).Draw(t, "offset"), 1)
	})
	var buffer ReplyBuffer
	rapid.Check(t, func(t *rapid.T) {
		request := bytes.Repeat([]byte{1}, sizeGenerator.Draw(t, "requestBytes"))
		reply := bytes.Repeat([]byte{2}, sizeGenerator.Draw(t, "replyBytes"))
		reservation := Reservation{Start: ComputeRequestSize(len(request))}
		reservation.End = reservation.Start + sizeGenerator.Draw(t, "reservedBytes") - 1
		count := (reservation.End + SessionBytes - 1) / SessionBytes

		ciphertext := client[:count].SealRequest(new(RequestBuffer), 1, request, testContext)
		opened, err := executor[:count].OpenRequest(new(RequestBuffer), 1, ciphertext, testContext)
		if len(ciphertext) != reservation.Start || !bytes.Equal(opened, request) {
			t.Fatalf("request of %d bytes opens to %d bytes, error %v", len(ciphertext), len(opened), err)
		}
		ciphertext = executor[:count].SealReply(&buffer, reservation, 9, reply)
		if opened, err = client[:count].OpenReply(reservation, 9, ciphertext); !bytes.Equal(opened, reply) {
			t.Fatalf("reply opens to %d bytes, error %v", len(opened), err)
		}
		if _, err = client[:count].OpenReply(reservation, 10, ciphertext); err == nil {
			t.Fatal("reply opens at another position")
		}
		truncated := ciphertext[:rapid.IntRange(0, len(ciphertext)-1).Draw(t, "truncatedBytes")]
		if _, err = client[:count].OpenReply(reservation, 9, truncated); err == nil {
			t.Fatal("a truncated reply opens")
		}
	})
}

func TestEachSessionProtectsItsRange(t *testing.T) {
	client, executor := newTestLists(t, 6)
	outsider := client[5]
	request := client[:5].SealRequest(new(RequestBuffer), 1, make([]byte, SessionBytes*3/2), nil)
	reservation := Reservation{len(request), len(request) + 3*SessionBytes}
	reply := executor[:5].SealReply(new(ReplyBuffer), reservation, 1, make([]byte, 3*SessionBytes))
	for index := range 5 {
		incomplete := slices.Clone(client[:5])
		incomplete[index] = outsider
		_, requestErr := incomplete.OpenRequest(new(RequestBuffer), 1, request, nil)
		_, replyErr := incomplete.OpenReply(reservation, 1, reply)
		if (requestErr != nil) != (index <= 1) || (replyErr != nil) != (index >= 1) {
			t.Errorf("without session %d: request error is %v, reply error is %v", index, requestErr, replyErr)
		}
	}
}
