mod chain;
mod file;
mod general;
