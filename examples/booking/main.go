// Booking books a shipment with etcd's own client: in one transaction it takes space on a sailing
// and records the shipment, or does neither. The two keys may be led from different continents.
//
//	go run ./cmd/shapeshift node &
//	go run ./examples/booking --shipment HL-1001 --containers 40
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

const (
	sailing  = "berth/genoa-newark/taken"
	capacity = 100 // containers
)

func main() {
	endpoint := flag.String("endpoint", "127.0.0.1:2379", "any node's client address")
	shipment := flag.String("shipment", "HL-1001", "the shipment's number")
	containers := flag.Uint("containers", 40, "how many to book")
	flag.Parse()
	log.SetFlags(0)

	client, err := clientv3.New(clientv3.Config{Endpoints: []string{*endpoint}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	var outcome string
	// STM runs the function again if another client changes a key that it has read.
	_, err = concurrency.NewSTM(client, func(stm concurrency.STM) (err error) {
		outcome, err = book(stm, *shipment, uint64(*containers))
		return err
	}, concurrency.WithAbortContext(ctx))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(outcome)
}

// book is safe to run again after an error that leaves the outcome unknown: it books a shipment once.
func book(stm concurrency.STM, shipment string, containers uint64) (outcome string, err error) {
	key := "ship/genoa/" + shipment
	if stm.Get(key) != "" {
		return shipment + " is already booked", nil
	}
	taken, _ := strconv.ParseUint(stm.Get(sailing), 10, 64) // zero until the first booking
	if containers > capacity-taken {
		return "", fmt.Errorf("the sailing has room for only %d containers", capacity-taken)
	}
	stm.Put(sailing, fmt.Sprint(taken+containers))
	stm.Put(key, fmt.Sprintf(`{"to": "newark", "containers": %d}`, containers))
	return fmt.Sprintf("booked %s; room for %d more", shipment, capacity-taken-containers), nil
}
