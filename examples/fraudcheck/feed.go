package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/beacon-ledger/lamina/examples/endpoint"
)

const pageLimit int = 100

var errPermanent = errors.New("the feed cannot continue")

// image has the strings and numbers of an item.
type image map[string]struct{ S, N string }

type change struct {
	SequenceNumber, StreamViewType string
	OldImage, NewImage             image
}

type feedPage struct {
	Transactions []struct {
		Records   []struct{ DynamoDB change }
		IsPartial bool
	}
	Cursor  string
	HasMore bool
}

func (p *feedPage) endsInsideTransaction() bool {
	return len(p.Transactions) > 0 && p.Transactions[len(p.Transactions)-1].IsPartial
}

// fetchPage calls GetTransactions. The SDK lacks that operation, but signs the request.
func (c *consumer) fetchPage(ctx context.Context, from string, limit int) (*feedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, endpoint.AttemptTimeout)
	defer cancel()
	body := fmt.Appendf(nil, `{"TableNames":["payments"],"From":%q,"Limit":%d}`, from, limit)
	request, requestError := http.NewRequestWithContext(ctx, http.MethodPost, *c.config.BaseEndpoint,
		bytes.NewReader(body))
	credentials, err := c.config.Credentials.Retrieve(ctx)
	if err := errors.Join(requestError, err); err != nil {
		return nil, errors.Join(errPermanent, err)
	}
	request.Header.Set("Content-Type", "application/x-amz-json-1.0")
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810.GetTransactions")
	digest := sha256.Sum256(body)
	err = v4.NewSigner().
		SignHTTP(ctx, credentials, request, hex.EncodeToString(digest[:]), "dynamodb", c.config.Region, time.Now())
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	page := new(feedPage)
	switch text, err := io.ReadAll(response.Body); {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusOK:
		return page, json.Unmarshal(text, page)
	case response.StatusCode == http.StatusBadRequest && !bytes.Contains(text, []byte("#ThrottlingException")):
		return nil, fmt.Errorf("%w: %s", errPermanent, text)
	default:
		return nil, fmt.Errorf("GetTransactions answered %s: %s", response.Status, text)
	}
}
