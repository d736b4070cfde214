//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/lab/internal/lone"
)

var paths = map[string]string{
	pb.KV_Range_FullMethodName:              "/v3/kv/range",
	pb.KV_Put_FullMethodName:                "/v3/kv/put",
	pb.KV_DeleteRange_FullMethodName:        "/v3/kv/deleterange",
	pb.KV_Txn_FullMethodName:                "/v3/kv/txn",
	pb.Watch_Watch_FullMethodName:           "/v3/watch",
	pb.Lease_LeaseGrant_FullMethodName:      "/v3/lease/grant",
	pb.Lease_LeaseRevoke_FullMethodName:     "/v3/lease/revoke",
	pb.Lease_LeaseKeepAlive_FullMethodName:  "/v3/lease/keepalive",
	pb.Lease_LeaseTimeToLive_FullMethodName: "/v3/lease/timetolive",
	lockpb.Lock_Lock_FullMethodName:         "/v3/lock/lock",
	lockpb.Lock_Unlock_FullMethodName:       "/v3/lock/unlock",
}

// A gateway makes gRPC's calls through the JSON API, so that one set of rows serves both.
type gateway struct {
	http http.Client
	url  string
}

func newGateway(s *lone.Server) *gateway {
	transport := &http.Transport{MaxIdleConnsPerHost: 1000}
	return &gateway{http: http.Client{Transport: transport}, url: s.URL(s.Gateway)}
}

func (g *gateway) post(ctx context.Context, method string, messages ...any) (io.ReadCloser, error) {
	var body []byte
	for _, m := range messages {
		body = append(body, must(protojson.Marshal(m.(proto.Message)))...)
	}
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, g.url+paths[method], bytes.NewReader(body)))
	response, err := g.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	var refusal struct {
		Code    codes.Code
		Message string
	}
	if json.Unmarshal(text, &refusal) != nil {
		return nil, errors.New(string(text))
	}
	return nil, status.Error(refusal.Code, refusal.Message)
}

func (g *gateway) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	body, err := g.post(ctx, method, request)
	if err != nil {
		return err
	}
	defer body.Close()
	return protojson.Unmarshal(must(io.ReadAll(body)), reply.(proto.Message))
}

func (g *gateway) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &stream{gateway: g, ctx: ctx, method: method}, nil
}

// A stream sends all its requests in one body, when it is first read. It ends with its context.
type stream struct {
	grpc.ClientStream
	gateway  *gateway
	ctx      context.Context
	method   string
	requests []any
	answers  *json.Decoder
}

func (s *stream) SendMsg(m any) error {
	s.requests = append(s.requests, m)
	return nil
}

func (s *stream) RecvMsg(m any) error {
	if s.answers == nil {
		s.answers = json.NewDecoder(must(s.gateway.post(s.ctx, s.method, s.requests...)))
	}
	var answer struct{ Result, Error json.RawMessage }
	if err := s.answers.Decode(&answer); err != nil {
		return err
	}
	if answer.Error != nil {
		return errors.New(string(answer.Error))
	}
	return protojson.Unmarshal(answer.Result, m.(proto.Message))
}
