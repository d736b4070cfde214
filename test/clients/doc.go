// Package clients tests the store with clients that were written for etcd, unchanged, in five
// regions whose groups switch protocol and leader all the while.
//
// etcdctl and etcd3 are tested only if they are installed, which .ci/install does.
package clients
