package main

import (
	"context"
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "rightlink/storepb"
)

type failure struct{ outcome, message, reason string }

// A scriptedStore fails its first puts, confirms the rest, and notes which were marked as first attempts.
type scriptedStore struct {
	pb.UnimplementedStoreServer
	failures []failure
	marks    []bool
}

func (s *scriptedStore) GetStamp(context.Context, *pb.GetStampRequest) (*pb.GetStampResponse, error) {
	return &pb.GetStampResponse{Stamp: 1}, nil
}

func (s *scriptedStore) Put(ctx context.Context, put *pb.PutRequest) (*pb.PutResponse, error) {
	s.marks = append(s.marks, put.Deadline.IsFirstAttempt)
	if len(s.marks) > len(s.failures) {
		return &pb.PutResponse{}, nil
	}
	failure := s.failures[len(s.marks)-1]
	grpc.SetTrailer(ctx, metadata.Pairs("rightlink-outcome", failure.outcome))
	if failure.reason != "" {
		grpc.SetTrailer(ctx, metadata.Pairs("rightlink-reason", failure.reason))
	}
	return nil, status.Error(codes.Unknown, failure.message)
}

func TestAPutIsMarkedAsFirstUntilItIsInDoubtAndEndsIfAThiefForesawIt(t *testing.T) {
	refused, lost := failure{"refused", "busy", "OTHER"}, failure{"unknown", "no answer", ""}
	doubted := failure{"unknown", "in other words", "ID_USED_BY_PROXY"}
	doubtedByOldMachine := failure{"unknown", "a proxy has used the write's id, and the records do not show the write", ""}
	for _, story := range []struct {
		failures    []failure
		marks       []bool
		isConfirmed bool
	}{
		{[]failure{refused, lost, doubted}, []bool{true, true, false, false}, true},
		{[]failure{refused, doubted}, []bool{true, true}, false},
		{[]failure{refused, doubtedByOldMachine}, []bool{true, true}, false},
	} {
		store := &scriptedStore{failures: story.failures}
		client, server := serve(t, store)
		err := client.put([]byte("key"), nil)
		server.GracefulStop()
		if (err == nil) != story.isConfirmed || !slices.Equal(store.marks, story.marks) {
			t.Errorf("after %v, the marks were %v and the error %v", story.failures, store.marks, err)
		}
	}
}

// A slowStore has one record, and a link that carries no more than 32 KiB in an attempt.
type slowStore struct{ pb.UnimplementedStoreServer }

func (slowStore) Scan(scan *pb.ScanRequest, pages pb.Store_ScanServer) error {
	if scan.MaxBytes > 32<<10 {
		return status.Error(codes.DeadlineExceeded, "the link is too slow")
	}
	return pages.Send(&pb.ScanResponse{Rows: []*pb.Row{{}}})
}

func TestAScanAsksForWhatASlowLinkCarries(t *testing.T) {
	client, server := serve(t, slowStore{})
	defer server.Stop()
	rows := 0
	if err := client.scan(nil, nil, func(_, _ []byte) { rows++ }); err != nil || rows != 1 {
		t.Errorf("it found %d rows, with the error %v", rows, err)
	}
}

func serve(t *testing.T, store pb.StoreServer) (*client, *grpc.Server) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterStoreServer(server, store)
	go server.Serve(listener)
	client, err := connect("1@"+listener.Addr().String(), "")
	if err != nil {
		t.Fatal(err)
	}
	return client, server
}
