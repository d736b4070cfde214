package memory

// Detach takes back the allocation of a response that gRPC will not send. It returns nil if there is none.
func (b *Budget) Detach(response any) *Allocation {
	attached, _ := b.attached.LoadAndDelete(response)
	allocation, _ := attached.(*Allocation)
	return allocation
}
