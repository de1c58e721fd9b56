package service

// SetAside takes bytes from this node's budget for jobs, or gives them back if they are negative.
func (s *Service) SetAside(bytes int64) { s.worker.SetAside(bytes) }
