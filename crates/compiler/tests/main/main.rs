mod checks;
mod costs;
mod decisions;
mod files;
mod tasks;
mod toy;
