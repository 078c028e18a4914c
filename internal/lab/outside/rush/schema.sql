-- Both databases get all tables. Another program writes only the rows of stock whose keys start with "s".
CREATE TABLE goods (key text PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0));
CREATE TABLE accounts (key text PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0));
CREATE TABLE revenue (key text PRIMARY KEY, n bigint NOT NULL);
CREATE TABLE manifests (key text PRIMARY KEY, n bigint NOT NULL, author text NOT NULL, flaw int NOT NULL CHECK (flaw = 0));
CREATE TABLE berths (key text PRIMARY KEY, n bigint NOT NULL, author text NOT NULL, flaw int NOT NULL);
CREATE TABLE parcels (key text PRIMARY KEY, n bigint NOT NULL);
CREATE TABLE entries (key text PRIMARY KEY, n bigint NOT NULL);
CREATE TABLE waybills (id serial PRIMARY KEY, key text NOT NULL, n bigint NOT NULL); -- which would take a key twice
CREATE TABLE changes (key text, n bigint); -- by the other program, each in the transaction that made it
INSERT INTO goods SELECT 'q' || i, 40 FROM generate_series(0, 1999) i UNION SELECT 's' || i, 40 FROM generate_series(0, 11) i;
INSERT INTO accounts SELECT key, n FROM goods;
INSERT INTO revenue SELECT 'q' || i, 40 FROM generate_series(0, 399) i;
INSERT INTO manifests SELECT 'q' || i, 0, '', 0 FROM generate_series(0, 7) i;
INSERT INTO berths SELECT 'q' || i, 0, '', 0 FROM generate_series(0, 199) i;

-- What the lane is doing, once it has so many batches behind its first, or else after some seconds.
CREATE FUNCTION look(wanted int, seconds float) RETURNS json LANGUAGE plpgsql AS $$
DECLARE followers int; most int := 0;
BEGIN
	LOOP
		SELECT count(pid) INTO followers FROM pg_locks WHERE locktype = 'advisory' AND classid = hashtext('sluice follower')::oid;
		most := greatest(most, followers);
		EXIT WHEN most >= wanted OR clock_timestamp() > now() + make_interval(secs => seconds);
		PERFORM pg_sleep(0.004);
	END LOOP;
	RETURN json_build_object(
		'followers', most,
		'prepared', (SELECT count(*) FROM pg_prepared_xacts WHERE gid LIKE 'sluice-promise %'),
		'late', (SELECT count(*) FROM sluice_pins_goods),
		'relay', (SELECT client_port FROM pg_stat_activity WHERE application_name LIKE 'sluice lane %' ORDER BY query_start DESC LIMIT 1));
END $$;
