mod amendments;
mod chain;
mod file;
mod general;
