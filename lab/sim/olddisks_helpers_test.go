package sim

func (s *script) expectNoFailure() {
	s.t.Helper()
	if s.failure != nil {
		s.t.Fatal(s.failure)
	}
}
