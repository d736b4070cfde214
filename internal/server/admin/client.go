package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// A Client calls one node's API.
type Client struct {
	Addr string      // host:port
	TLS  *tls.Config // nil for none
}

// Unavailable is a node's answer that it cannot do what was asked just now.
type Unavailable string

func (u Unavailable) Error() string { return string(u) }

// Get fills answer from a read, such as "/api/groups".
func (c Client) Get(ctx context.Context, path string, answer any) error {
	return c.call(ctx, http.MethodGet, path, nil, answer)
}

// Post makes a change, and returns once it is done.
func (c Client) Post(ctx context.Context, path string, request any) error {
	return c.Exchange(ctx, path, request, new(any))
}

// Exchange is Post for a caller that wants the answer.
func (c Client) Exchange(ctx context.Context, path string, request, answer any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, path, body, answer)
}

func (c Client) call(ctx context.Context, method, path string, body []byte, answer any) error {
	base := "http://" + c.Addr
	if c.TLS != nil {
		base = "https://" + c.Addr
	}
	if strings.Contains(c.Addr, "://") {
		base = strings.TrimSuffix(c.Addr, "/")
	}
	request, err := http.NewRequestWithContext(ctx, method, base+path, bytes.NewReader(body))
	if err != nil {
		return fmt.Errorf("%q is not an address; give --admin HOST:PORT", c.Addr)
	}
	request.Header.Set("Content-Type", "application/json")
	client := http.Client{
		Timeout:   timeout + 10*time.Second,
		Transport: &http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true},
	}
	response, err := client.Do(request)
	if failed := new(url.Error); errors.As(err, &failed) {
		return fmt.Errorf("no answer from %s (%w); check --admin, and give --certs if it uses TLS",
			c.Addr, failed.Err)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
		line, _, _ := strings.Cut(string(text), "\n")
		if c.TLS == nil && strings.Contains(line, "HTTPS server") {
			return fmt.Errorf("%s uses TLS; give --certs", c.Addr)
		}
		if response.StatusCode == http.StatusServiceUnavailable {
			return Unavailable(line)
		}
		return errors.New(line)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}
