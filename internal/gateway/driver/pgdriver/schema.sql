-- The answers to reversible and irreversible statements, for their key_lifetime.
CREATE TABLE IF NOT EXISTS sluice_calls (
    key     text PRIMARY KEY,
    answer  text,
    expires timestamptz NOT NULL
);
CREATE INDEX IF NOT EXISTS sluice_calls_expires ON sluice_calls (expires);

-- One row for each lane, that is, for each cluster and service. Every intent up to number `decided` has
-- its verdict, and `intent_id` identifies the last of them. A relay whose grant is below `last_grant` is turned away.
-- The greatest grant closes a lane for good. It is in a row named "closed ..." if the lane had decided nothing.
-- The rows named "vote ..." and "decision ..." are for workflows over several databases.
-- The one named "id ..." tells this database from others, whatever its service is called.
-- Those named "mark ..." tell a promoted server from its rivals, and "primary at ..." a superseded primary from a standby.
-- The one named "run ..." tells a standby that follows this run of the server from one that has another history.
CREATE TABLE IF NOT EXISTS sluice_progress (
    lane       text PRIMARY KEY,
    decided    numeric(20) NOT NULL DEFAULT 0,
    intent_id  numeric(20) NOT NULL DEFAULT 0,
    last_grant numeric(20) NOT NULL DEFAULT 0,
    forgotten  numeric(20) NOT NULL DEFAULT 0 -- the verdicts up to this number are in Sluice's log, and deleted here
);

-- The verdicts other than ACCEPTED. A decided intent above `forgotten` that has no row here was accepted.
CREATE TABLE IF NOT EXISTS sluice_verdicts (
    lane   text,
    number bigint,
    kind   text NOT NULL,
    reason text NOT NULL,
    step   integer NOT NULL,
    found  text NOT NULL,
    PRIMARY KEY (lane, number)
);

-- Stops a pipeline of statements, so that Sluice can look at the rows.
CREATE OR REPLACE FUNCTION sluice_unexpected() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
    RAISE 'a row has changed since Sluice read it' USING ERRCODE = 'SL001', HINT = 'This is routine, and Sluice handles it.';
END $$;

-- Refuses no row. A session that restores a dump, which is known by its settings, takes a lock here. Nothing commits until that session ends.
DO $$ DECLARE name regclass; BEGIN
    FOREACH name IN ARRAY ARRAY['sluice_progress', 'sluice_calls'] LOOP
        CONTINUE WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = name AND conname = 'sluice_restore');
        EXECUTE format($add$ ALTER TABLE %s ADD CONSTRAINT sluice_restore CHECK (CASE
            WHEN current_setting('search_path') = '' AND current_setting('check_function_bodies') = 'off'
            THEN pg_advisory_lock(hashtext('sluice restore'), tableoid::int) IS NOT NULL END) %s $add$,
            name, CASE WHEN pg_relation_size(name) > 8e6 THEN 'NOT VALID' END);
    END LOOP;

    -- Allows nothing and refuses nothing. A restore drops policies before any key, index or trigger, and makes them last.
    -- Nothing commits while the table has this comment and lacks this policy.
    IF NOT EXISTS (SELECT FROM pg_policy WHERE polrelid = 'sluice_progress'::regclass AND polname = '~sluice_restored') THEN
        CREATE POLICY "~sluice_restored" ON sluice_progress AS RESTRICTIVE USING (true);
    END IF;
    COMMENT ON TABLE sluice_progress IS 'Sluice waits for a restore to end while this table lacks its policy.';
END $$;
