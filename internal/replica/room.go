package replica

import "time"

const (
	watchRoomEvery = time.Second
	// leastRoom, or a tenth of a small disk, is left for the work that has begun, and for the checkpoints that delete what has expired.
	leastRoom = 1 << 30
)

// watchRoom notes whether the disk is nearly full. Gateways hear that with their pings, and refuse new workflows.
func (s *server) watchRoom() error {
	for s.ctx.Err() == nil {
		usage, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir)
		isShort := err == nil && usage.AvailBytes < min(leastRoom, usage.TotalBytes/10)
		if wasShort := s.diskIsShort.Swap(isShort); isShort && !wasShort {
			s.cfg.Logger.Warn("the disk is nearly full", "free_bytes", usage.AvailBytes)
		}
		pause(s.ctx, watchRoomEvery)
	}
	return nil
}
