package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestGuard(t *testing.T) {
	handler := SameOriginOnly([]string{"genoa-1.example"}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	const local, json = "http://127.0.0.1:2381", "application/json"
	type headers = map[string]string
	for _, c := range []struct {
		name, method, url string
		headers           headers
		want              int
	}{
		{"curl", "POST", local + "/api/pin", headers{"Content-Type": json + "; charset=utf-8"}, 200},
		{"own name", "GET", "http://Genoa-1.example:2381/api/groups", nil, 200},
		{"IPv6", "GET", "http://[::1]:2381/api/groups", nil, 200},
		{"own page", "POST", local + "/api/pin",
			headers{"Content-Type": json, "Origin": local, "Sec-Fetch-Site": "same-origin"}, 200},
		{"link", "GET", local + "/", headers{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "navigate"}, 200},
		{"form", "POST", local + "/api/pin", headers{"Content-Type": "text/plain"}, 415},
		{"beacon", "POST", local + "/api/pin", nil, 415},
		{"script", "POST", local + "/api/pin", headers{"Content-Type": json, "Origin": "http://evil.example"}, 403},
		{"sandbox", "POST", local + "/api/pin", headers{"Content-Type": json, "Origin": "null"}, 403},
		{"other port", "GET", local + "/api/groups", headers{"Sec-Fetch-Site": "same-site"}, 403},
		{"image", "GET", local + "/debug/pprof/profile", headers{"Sec-Fetch-Site": "cross-site"}, 403},
		{"rebinding", "POST", "http://evil.example:2381/api/pin",
			headers{"Content-Type": json, "Origin": "http://evil.example:2381", "Sec-Fetch-Site": "same-origin"}, 403},
	} {
		request, response := httptest.NewRequest(c.method, c.url, nil), httptest.NewRecorder()
		for name, value := range c.headers {
			request.Header.Set(name, value)
		}
		handler.ServeHTTP(response, request)
		if response.Code != c.want {
			t.Errorf("%s: got %d %s, want %d", c.name, response.Code, response.Body, c.want)
		}
	}
}

func FuzzKey(f *testing.F) {
	for _, key := range []string{"", "ship/genoa/", "\x00\xff\"\\", "città\u2028", `\x`} {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if got, err := Quote(key).Bytes(); got != key || err != nil {
			t.Fatalf("%q came back as %q, %v", key, got, err)
		}
		_, _ = Key(key).Bytes()
	})
}
