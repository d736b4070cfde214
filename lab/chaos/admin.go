package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const adminTimeout = 20 * time.Second

// An Admin is a node's admin address.
type Admin string

// A Group is what the admin API says about a group.
type Group struct {
	ID        uint64   `json:"id"`
	Start     string   `json:"start"`
	End       string   `json:"end"`
	Protocol  string   `json:"protocol"`
	Leader    string   `json:"leader"`
	Voters    []string `json:"voters"`
	Readers   []string `json:"readers"`
	Copies    []string `json:"copies"`
	Nodes     []string `json:"nodes"`
	Switching bool     `json:"switching"`
	Down      bool     `json:"down"`
}

// Groups lists the groups in key order. It fails if any is down.
func (a Admin) Groups(ctx context.Context) ([]Group, error) {
	var groups []Group
	err := a.Get(ctx, "groups", &groups)
	for _, g := range groups {
		if g.Down {
			return nil, fmt.Errorf("group %d is down", g.ID)
		}
	}
	return groups, err
}

// Get decodes the answer at a path of the API.
func (a Admin) Get(ctx context.Context, path string, into any) error {
	answer, err := a.call(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(answer, into)
}

// Post asks for a change, such as a pin or a split, and returns once it is done.
func (a Admin) Post(ctx context.Context, verb string, arguments map[string]string) error {
	body, err := json.Marshal(arguments)
	if err == nil {
		_, err = a.call(ctx, http.MethodPost, verb, body)
	}
	return err
}

func (a Admin) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+string(a)+"/api/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(answer)))
	}
	return answer, err
}
