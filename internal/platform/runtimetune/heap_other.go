//go:build !linux

package runtimetune

func reserveKernelResources() {}
