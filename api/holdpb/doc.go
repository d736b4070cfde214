// Package holdpb is the gRPC API for holds on history. With etcd's client, use NewHoldsClient(client.ActiveConnection()).
package holdpb

//go:generate protoc -I.. --go_out=.. --go_opt=paths=source_relative --go-grpc_out=.. --go-grpc_opt=paths=source_relative holdpb/hold.proto
