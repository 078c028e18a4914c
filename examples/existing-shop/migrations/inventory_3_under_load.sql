SELECT sluice_guard.drain_promises();
ALTER TABLE stock ADD COLUMN bin text;
ALTER TABLE orders ADD COLUMN priority text NOT NULL DEFAULT 'normal';
