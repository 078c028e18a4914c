package pgdriver

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"sluice/internal/driver"
)

const (
	// laneSQL locks the lane, and so waits for any other copy of a job that is under way.
	laneSQL = `INSERT INTO sluice_lanes (lane) VALUES ($1)
		ON CONFLICT (lane) DO UPDATE SET lane = excluded.lane RETURNING applied, last_grant, refusal`
	advanceSQL = `UPDATE sluice_lanes SET applied = $2, last_grant = $3, refusal = $4 WHERE lane = $1`

	versionSQL    = `SELECT version, written, stored FROM sluice_versions WHERE collection = $1 AND key = $2`
	newVersionSQL = `INSERT INTO sluice_versions VALUES ($1, $2, $3, $4, $5) ON CONFLICT (collection, key)
		DO UPDATE SET version = excluded.version, written = excluded.written, stored = excluded.stored`
)

// Apply implements driver.Atomic. A lane's effects are applied in the order of
// their ids, so the last id is a marker for all of them, however jobs are split.
func (d *Driver) Apply(ctx context.Context, deadline time.Time, job *driver.Job) driver.Answer {
	return d.transact(ctx, deadline, pgx.ReadWrite, func(ctx context.Context, tx pgx.Tx) (driver.Answer, error) {
		var applied, grant uint64
		var refusal *string
		if err := tx.QueryRow(ctx, laneSQL, job.Lane).Scan(&applied, &grant, &refusal); err != nil {
			return driver.Answer{}, err
		}
		next := slices.IndexFunc(job.Effects, func(e driver.Effect) bool { return e.ID > applied })
		switch {
		case job.Grant < grant:
			return driver.Answer{Kind: driver.Refused, Reason: "the job has been given to another courier"}, nil
		case next < 0:
			return driver.Answer{Kind: driver.Done}, nil
		case job.Grant == grant && refusal != nil:
			return decodeAnswer(*refusal)
		}
		answer, err := d.attempt(ctx, tx, func(ctx context.Context, tx pgx.Tx) (driver.Answer, error) {
			return applyEffects(ctx, tx, job.Effects[next:])
		})
		if err != nil {
			return answer, err
		}
		if answer.Kind == driver.Done {
			applied, refusal = job.Effects[len(job.Effects)-1].ID, nil
		} else {
			refusal = new(encodeAnswer(answer))
		}
		_, err = tx.Exec(ctx, advanceSQL, job.Lane, applied, job.Grant, refusal)
		return answer, err
	})
}

// pipeline sends a job's statements together, and judges their answers afterwards.
// A write that turns out to have met a foreign value is rolled back with the rest.
type pipeline struct {
	batch   pgx.Batch
	records []*oldRecord
	answer  driver.Answer // once it is errTurnedDown
}

var errTurnedDown = errors.New("the job is turned down")

// record is a row, and what Sluice last wrote to it.
type oldRecord struct {
	oldRow
	version         uint64
	written, stored []byte // digests
}

func applyEffects(ctx context.Context, tx pgx.Tx, effects []driver.Effect) (driver.Answer, error) {
	p := &pipeline{}
	for _, effect := range effects {
		if err := p.queue(ctx, tx, effect); err != nil {
			return driver.Answer{}, err
		}
	}
	if err := tx.SendBatch(ctx, &p.batch).Close(); errors.Is(err, errTurnedDown) {
		return p.answer, nil
	} else if err != nil {
		return driver.Answer{}, err
	}
	var versions pgx.Batch
	for _, r := range p.records {
		versions.Queue(newVersionSQL, r.records.Name, r.key, r.version, r.written, r.stored)
	}
	return driver.Answer{Kind: driver.Done}, tx.SendBatch(ctx, &versions).Close()
}

func (p *pipeline) queue(ctx context.Context, tx pgx.Tx, effect driver.Effect) error {
	if effect.Call != nil {
		return p.queueCall(ctx, tx, effect.Call)
	}
	for _, write := range effect.Writes {
		row, err := rowOf(effect.Records, write.Key)
		if err != nil {
			return err
		}
		p.queueWrite(p.record(row), write)
	}
	return nil
}

func (p *pipeline) queueCall(ctx context.Context, tx pgx.Tx, call *driver.Call) error {
	params, err := bind(ctx, tx, call)
	if err != nil {
		return err
	}
	p.batch.Queue(call.Request().Statement.SQL, params...).Fn = func(results pgx.BatchResults) error {
		tag, err := results.Exec()
		if p.answer = counted(call, tag); err == nil && p.answer.Kind != driver.Done {
			return errTurnedDown
		}
		return err
	}
	return nil
}

func (p *pipeline) record(of oldRow) *oldRecord {
	for _, r := range p.records {
		if r.records == of.records && r.key == of.key {
			return r
		}
	}
	r := &oldRecord{oldRow: of}
	p.records = append(p.records, r)
	p.batch.Queue(versionSQL, r.records.Name, r.key).QueryRow(func(result pgx.Row) error {
		if err := result.Scan(&r.version, &r.written, &r.stored); !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		return nil
	})
	return r
}

// queueWrite looks at the row before every write, and not once for the job,
// because a statement or a trigger in between is a foreign writer too.
func (p *pipeline) queueWrite(r *oldRecord, write driver.Write) {
	p.batch.Queue(r.selectSQL()+" FOR NO KEY UPDATE", r.params...).QueryRow(func(result pgx.Row) error {
		found, err := scanOld(result)
		if err == nil && !r.expects(write, found) {
			return p.mismatch(r, found)
		}
		return err
	})
	var overtaken bool // a row that is not there cannot be locked, so another insert can get in first
	if sql, params := r.changeSQL(write); sql != "" {
		p.batch.Queue(sql, params...).Fn = func(results pgx.BatchResults) error {
			tag, err := results.Exec()
			overtaken = tag.Insert() && tag.RowsAffected() == 0
			return err
		}
	}
	p.batch.Queue(r.selectSQL(), r.params...).QueryRow(func(result pgx.Row) error {
		stored, err := scanOld(result)
		if err == nil && (overtaken || len(write.Value) == 0 && len(stored) > 0) {
			return p.mismatch(r, stored)
		}
		r.version, r.written, r.stored = write.Version+1, digest(write.Value), digest(stored)
		return err
	})
}

// expects reports whether a row holds what a write takes it to: either that very
// value, or what the database made of it when Sluice wrote it, with defaults
// filled in and numbers and dates respelled. A version that is behind is no
// mismatch, since an operator may have made a parked write by hand.
func (r *oldRecord) expects(write driver.Write, found []byte) bool {
	normalised := bytes.Equal(r.written, digest(write.Previous)) && bytes.Equal(r.stored, digest(found))
	return r.version <= write.Version && (normalised || bytes.Equal(found, write.Previous))
}

func (p *pipeline) mismatch(r *oldRecord, found []byte) error {
	p.answer = driver.Answer{Kind: driver.Mismatch, Key: r.resource(), Value: found}
	return errTurnedDown
}
