//go:build !linux

package main

func reserveKernelResources() {}
