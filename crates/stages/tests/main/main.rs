mod amendments;
mod backlog;
mod chain;
mod file;
mod general;
