mod bench;
mod chain;
mod slots;
