mod checks;
mod costs;
mod decisions;
mod files;
mod large;
mod memory;
mod tasks;
mod toy;
