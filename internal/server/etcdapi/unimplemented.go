package etcdapi

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	noMembership  = "members cannot be changed through etcd's API: use the shapeshift command"
	noMaintenance = "of etcd's Maintenance API, only Status and Alarm are supported"
)

// only returns a service whose methods, but for those named, answer Unimplemented with message.
func only(service grpc.ServiceDesc, message string, methods ...string) *grpc.ServiceDesc {
	err := unimplemented(message)
	refuse := func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
		return nil, err
	}
	service.Methods = slices.Clone(service.Methods)
	for i := range service.Methods {
		if method := &service.Methods[i]; !slices.Contains(methods, method.MethodName) {
			method.Handler = refuse
		}
	}
	service.Streams = slices.Clone(service.Streams)
	for i := range service.Streams {
		service.Streams[i].Handler = func(any, grpc.ServerStream) error { return err }
	}
	return &service
}

func unimplemented(message string) error {
	return status.Error(codes.Unimplemented, "shapeshift: "+message)
}
