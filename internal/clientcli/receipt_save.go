package clientcli

import (
	"errors"
	"fmt"
	"os"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/storage/durable"
)

// prepareReceiptFile reserves the file that options name, so that a wrong path or disclosure
// fails before the transaction is sent. The result creates the file, unless receipt is nil, and ends the reservation.
func prepareReceiptFile(ledger *client.Client, options Options, collection string) (save func(receipt *client.Receipt) error, err error) {
	if options.ReceiptPath == "" {
		if options.Disclosure != nil {
			return nil, errors.New("--disclose needs --receipt FILE")
		}
		return func(*client.Receipt) error { return nil }, nil
	}
	disclosure, err := clientjson.ParseDisclosure(options.Disclosure)
	if err == nil {
		err = clientjson.CheckDisclosedDependencies(ledger, collection, disclosure.Dependencies)
	}
	if err != nil {
		return nil, err
	}
	release, err := durable.ReservePath(options.ReceiptPath)
	if err != nil {
		return nil, fmt.Errorf("--receipt: %w", err)
	}
	return func(receipt *client.Receipt) error {
		defer release()
		if receipt == nil {
			return nil
		}
		err := durable.CreateFileWith(options.ReceiptPath, func(file *os.File) error {
			content, err := receipt.BuildFile(disclosure)
			if err == nil {
				_, err = file.Write(content)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("save the receipt of %s transaction %s: %w", receipt.Status, receipt.ID, err)
		}
		return nil
	}, nil
}
