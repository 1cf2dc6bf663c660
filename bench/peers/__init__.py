"""The systems that Tallyhost is compared with. Run them through bench/run."""
