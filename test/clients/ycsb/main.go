// Ycsb runs go-ycsb's core workload through its etcd binding, both unchanged. It stands in for
// go-ycsb's own command, which links twenty other databases' drivers and cannot be installed with
// `go install`. It is a module of its own, to keep go-ycsb out of the store's.
//
//	ycsb NAME=VALUE...    go-ycsb's properties; dotransactions=false loads the records
package main

import (
	"context"
	"log"
	"os"
	"strings"

	"github.com/magiconair/properties"
	_ "github.com/pingcap/go-ycsb/db/etcd"
	"github.com/pingcap/go-ycsb/pkg/client"
	"github.com/pingcap/go-ycsb/pkg/measurement"
	_ "github.com/pingcap/go-ycsb/pkg/workload"
	"github.com/pingcap/go-ycsb/pkg/ycsb"
)

func main() {
	p := properties.MustLoadString(strings.Join(os.Args[1:], "\n"))
	measurement.InitMeasure(p)
	workload, err := ycsb.GetWorkloadCreator("core").Create(p)
	if err != nil {
		log.Fatal(err)
	}
	db, err := ycsb.GetDBCreator("etcd").Create(p)
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()
	client.NewClient(p, workload, client.DbWrapper{DB: db}).Run(context.Background())
	measurement.Output()
}
