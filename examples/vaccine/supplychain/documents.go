package supplychain

import (
	"context"
	"errors"
	"io"
	"strconv"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/client/bulk"
)

// LoadPrices writes a supplier's unit prices, by material, to its collection with the maker. After an error, repeat it.
func (c Company) LoadPrices(ctx context.Context, prices map[string]int) error {
	spool, err := bulk.NewSpool()
	if err != nil {
		return err
	}
	defer spool.Close()
	for material, price := range prices {
		if err := spool.AddRecord([]byte("price/"+material), []byte(strconv.Itoa(price))); err != nil {
			return err
		}
	}
	_, err = spool.Load(ctx, c.Client, bulk.Options{Collection: "maker+" + c.GetCompany()})
	return err
}

// CertifyLot stores the certificate of analysis of lot for all companies, and records its digest. It needs the maker's role "quality".
func (c Company) CertifyLot(ctx context.Context, lot Lot, certificate io.Reader) error {
	stored, err := attachment.Put(ctx, c.Client, attachment.Options{Collection: "all", Key: "certificate/" + lot.GetID()}, certificate)
	if err != nil {
		return err
	}
	return c.submitStep(ctx, step{collection: "all", call: client.Call("lots", "certify", object{"lot": lot.GetID(), "sha256": stored.Digest})})
}

// ReadCertificate writes the certificate of lot to output. Any member can replace the file, so it reads the version that was certified.
func (c Company) ReadCertificate(ctx context.Context, lot Lot, output io.Writer) error {
	snapshot, err := c.GetAt(ctx, client.Query{Collection: "all"}, "certified/"+lot.GetID())
	if err != nil {
		return err
	}
	certified := snapshot.Values[0]
	if !certified.Exists {
		return errors.New("the lot has no certificate")
	}
	file, err := attachment.Open(ctx, c.Client, client.Query{Collection: "all"}, "certificate/"+lot.GetID())
	if err != nil || file.Digest != string(certified.Data) {
		file, err = attachment.Open(ctx, c.Client, client.Query{Collection: "all", At: &certified.Position}, "certificate/"+lot.GetID())
	}
	if err != nil {
		return err
	}
	return file.WriteContent(ctx, output)
}
