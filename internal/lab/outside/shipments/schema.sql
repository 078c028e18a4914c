-- Only workflows write the rows whose keys start with "q", for quiet. Other programs also write those with an "s".
CREATE TEMP TABLE keys AS SELECT kind || i AS key FROM unnest('{q,s}'::text[]) kind, generate_series(0, 11) i;
CREATE TABLE goods (key text PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0));
CREATE TABLE accounts (key text PRIMARY KEY, n bigint CHECK (n >= 0));
CREATE TABLE revenue (key text PRIMARY KEY, n bigint NOT NULL);
CREATE TABLE routes (key text PRIMARY KEY, n bigint NOT NULL);
CREATE TABLE depots (key text PRIMARY KEY, n bigint);
CREATE TABLE parcels (key text PRIMARY KEY, depot text REFERENCES depots ON DELETE SET NULL, number serial UNIQUE);
CREATE TABLE changes (key text, n bigint); -- by other programs, each in the transaction that made it
INSERT INTO goods SELECT key, 10 FROM keys;
INSERT INTO accounts TABLE goods;
INSERT INTO revenue TABLE goods;
INSERT INTO routes TABLE goods;
INSERT INTO depots TABLE goods;
