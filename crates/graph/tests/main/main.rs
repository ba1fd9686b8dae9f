mod loops;
mod parts;
