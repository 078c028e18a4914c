-- Only the revenue accounts had an overdraft, and they never need one. Under a plain bound, many orders can credit one account at once.
ALTER TABLE accounts DROP CONSTRAINT accounts_check, ADD CHECK (balance >= 0);
