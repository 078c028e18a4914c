// Package line has the rules by which a lane keeps several batches in flight (I48, models/line.pml).
//
// Batches commit one at a time, in the lane's order. A batch **follows** the one ahead of it. It takes the intents that arrive, and works on
// the rows that no batch ahead uses. It has its **turn** once the COMMIT ahead has left, and then locks the lane's row and the **shared** rows:
//
//	batch 1   read | write, prepare | commit         | commit prepared
//	batch 2        | own rows       | turn: the rest | write, prepare  | commit | commit prepared
//
// No verdict rests on these rules. A database takes a batch only if its lane's row shows the one before, and every row that a
// verdict rests on is locked. The rules keep batches from waiting for each other's locks, and keep their clocks in order.
//
// A follower has one try, and only folds. After any trouble the line drains, and one batch takes all the intents, with nobody ahead.
//
// The package has no clock, lock or goroutine. Package relay owns a Line for each lane, and drivers move their batches through driver.Place.
package line
